// Preloaded into a node: a read of the second page of a file in BAD_SECTOR_FILES fails with EIO.

#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_unreadable(int descriptor, off64_t offset, size_t length) {
    if (offset < 0 || offset >= 8192 || offset + length <= 4096) {
        return 0;
    }
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    const char *name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    if (name && strstr(name, ".log") && strstr(getenv("BAD_SECTOR_FILES"), name)) {
        errno = EIO;
        return 1;
    }
    return 0;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    off64_t offset = lseek64(descriptor, 0, SEEK_CUR);
    return is_unreadable(descriptor, offset, length) ? -1 : syscall(SYS_read, descriptor, buffer, length);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return is_unreadable(descriptor, offset, length)
               ? -1
               : syscall(SYS_pread64, descriptor, buffer, length, offset);
}
