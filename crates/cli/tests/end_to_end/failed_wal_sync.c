// Preloaded into a gateway: once MARKER has been written to a file, every sync of it fails with EIO.

#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int marked_descriptor = -1;

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    if (memmem(buffer, length, MARKER, strlen(MARKER))) {
        marked_descriptor = descriptor;
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

int fsync(int descriptor) {
    if (descriptor == marked_descriptor) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) { return fsync(descriptor); }
