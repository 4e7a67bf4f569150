// Preloaded into a node. CLOCK_OFFSET_MS shifts its system clock, and while the file CLOCK_STEP_FILE
// exists, that clock is 60 s behind. While the file CLOCK_ADVANCE_FILE exists, it is three days ahead.
// While the file HANG_FILE exists, fdatasync does not return. With
// FULL_DISK, 2% of every file system is available, and 4 MiB while the file SHORT_DISK_FILE exists.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long long offset_ns;
static const char *step_file, *advance_file;

__attribute__((constructor)) static void read_offset(void) {
    const char *offset_ms = getenv("CLOCK_OFFSET_MS");
    offset_ns = offset_ms ? atoll(offset_ms) * 1000000 : 0;
    step_file = getenv("CLOCK_STEP_FILE");
    advance_file = getenv("CLOCK_ADVANCE_FILE");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) {
        long long time_ns = time->tv_sec * 1000000000LL + time->tv_nsec + offset_ns;
        if (step_file && access(step_file, F_OK) == 0) {
            time_ns -= 60000000000LL;
        }
        if (advance_file && access(advance_file, F_OK) == 0) {
            time_ns += 3 * 86400 * 1000000000LL;
        }
        *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
    }
    return result;
}

int fdatasync(int descriptor) {
    const char *path = getenv("HANG_FILE");
    while (path && access(path, F_OK) == 0) {
        usleep(10000);
    }
    return syscall(SYS_fdatasync, descriptor);
}

int statvfs(const char *path, struct statvfs *statistics) {
    int (*read_statistics)(const char *, struct statvfs *) = dlsym(RTLD_NEXT, "statvfs");
    int result = read_statistics(path, statistics);
    if (result == 0 && getenv("FULL_DISK")) {
        statistics->f_bavail = statistics->f_blocks / 50;
    }
    const char *short_disk_file = getenv("SHORT_DISK_FILE");
    if (result == 0 && short_disk_file && access(short_disk_file, F_OK) == 0) {
        statistics->f_bavail = (4 << 20) / statistics->f_frsize;
    }
    return result;
}
