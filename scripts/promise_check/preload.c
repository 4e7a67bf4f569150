// LD_PRELOAD library that injects faults into the unchanged programs. Each variable enables one part.
//
// CLOCK_OFFSET_FILE  Holds an int64 of seconds, which is added to CLOCK_REALTIME.
// USES_PROXY         Redirects each connection from 127.0.0.1 to 127.0.0.2, where proxy.py listens.
// DISK_STATE_ROOT    A node or a gateway records its unsynced writes in a subdirectory, from which
//                    disk.py undoes them. Its syncs only update that record.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The file `control`, which disk.py writes while the process runs.
struct disk_control {
  int64_t sync_delay_ms, is_full, fails_syncs, remaining_sync_count;
};

// Precedes the `length` overwritten bytes in the file `undo-INODE`.
struct undo_header {
  int64_t file_size, offset, length;
};

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static volatile int64_t *offset_s;
static volatile struct disk_control *control;
static int state_directory = -1;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

// The subdirectory is named after the stem of `--config` or `--data-dir`.
static void open_disk_state(const char *root, const char *argument) {
  char path[PATH_MAX];
  const char *name = basename(argument);
  snprintf(path, sizeof path, "%s/%.*s", root, (int)strcspn(name, "."), name);
  mkdir(path, 0700);
  state_directory = open(path, O_RDONLY | O_CLOEXEC);
  int descriptor = openat(state_directory, "control", O_RDWR | O_CREAT, 0600);
  if (syscall(SYS_ftruncate, descriptor, sizeof *control)) abort();
  control = mmap(0, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

__attribute__((constructor)) static void initialize_library(int count, char **arguments) {
  const char *path = getenv("CLOCK_OFFSET_FILE"), *root = getenv("DISK_STATE_ROOT");
  int descriptor = path ? open(path, O_RDONLY) : -1;
  if (descriptor >= 0) {
    offset_s = mmap(0, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
  if (root && count > 3 && (!strcmp(arguments[1], "run") || !strcmp(arguments[1], "gateway")))
    open_disk_state(root, arguments[3]);
}

int clock_gettime(clockid_t clock, struct timespec *value) {
  if (!real_clock_gettime) real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  int status = real_clock_gettime(clock, value);
  if (!status && offset_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) value->tv_sec += *offset_s;
  return status;
}

int connect(int descriptor, __CONST_SOCKADDR_ARG address, socklen_t length) {
  if (address.__sockaddr__->sa_family != AF_INET || !getenv("USES_PROXY"))
    return syscall(SYS_connect, descriptor, address.__sockaddr__, length);
  struct sockaddr_in target = *address.__sockaddr_in__;
  if (target.sin_addr.s_addr == htonl(INADDR_LOOPBACK)) target.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
  return syscall(SYS_connect, descriptor, &target, length);
}

static int is_tracked(int descriptor) {
  struct stat status;
  return control && descriptor > STDERR_FILENO && !fstat(descriptor, &status) && S_ISREG(status.st_mode);
}

// Saves the bytes that a write will replace. An `offset` of -1 is the descriptor's position.
// Returns -1 if the disk is full and the write extends the file. The caller holds `mutex`.
static int record_write(int descriptor, off_t offset, size_t length) {
  char path[64], name[64];
  struct stat status;
  fstat(descriptor, &status);
  if (offset < 0) offset = fcntl(descriptor, F_GETFL) & O_APPEND ? status.st_size : lseek(descriptor, 0, SEEK_CUR);
  if (control->is_full && offset + (off_t)length > status.st_size) return errno = ENOSPC, -1;
  snprintf(path, sizeof path, "/proc/self/fd/%d", descriptor);
  // The link lets disk.py find the file, and prevents the reuse of its inode.
  snprintf(name, sizeof name, "dirty-%lu", status.st_ino);
  if (linkat(AT_FDCWD, path, state_directory, name, AT_SYMLINK_FOLLOW) && errno != EEXIST) return 0;
  struct undo_header *header = malloc(sizeof *header + length);
  *header = (struct undo_header){status.st_size, offset, 0};
  if (offset < status.st_size) {
    // Closing another descriptor of the file would release SQLite's locks, so that is the last resort.
    header->length = pread(descriptor, header + 1, length, offset);
    if (header->length < 0) {
      int input = open(path, O_RDONLY);
      header->length = pread(input, header + 1, length, offset);
      close(input);
    }
  }
  snprintf(name, sizeof name, "undo-%lu", status.st_ino);
  int output = openat(state_directory, name, O_WRONLY | O_CREAT | O_APPEND, 0600);
  syscall(SYS_write, output, header, sizeof *header + header->length);
  close(output);
  free(header);
  return 0;
}

static ssize_t write_tracked(long number, int descriptor, const void *data, size_t count, off_t offset, size_t length) {
  if (!is_tracked(descriptor)) return syscall(number, descriptor, data, count, offset);
  pthread_mutex_lock(&mutex);
  ssize_t result = record_write(descriptor, offset, length) ? -1 : syscall(number, descriptor, data, count, offset);
  pthread_mutex_unlock(&mutex);
  return result;
}

ssize_t write(int descriptor, const void *data, size_t length) {
  return write_tracked(SYS_write, descriptor, data, length, -1, length);
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
  return write_tracked(SYS_pwrite64, descriptor, data, length, offset, length);
}

ssize_t writev(int descriptor, const struct iovec *parts, int count) {
  size_t length = 0;
  for (int index = 0; index < count; index++) length += parts[index].iov_len;
  return write_tracked(SYS_writev, descriptor, parts, count, -1, length);
}

// Writes the directory's path and its regular files to `entries-INODE`, and keeps a link to each file.
static void record_entries(int descriptor, ino_t inode) {
  char path[PATH_MAX] = "", name[64];
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  if (readlink(name, path, sizeof path - 1) < 0) return;
  FILE *output = fdopen(openat(state_directory, "temporary", O_WRONLY | O_CREAT | O_TRUNC, 0600), "w");
  DIR *directory = fdopendir(openat(descriptor, ".", O_RDONLY));
  fprintf(output, "%s\n", path);
  for (struct dirent *entry; directory && (entry = readdir(directory));) {
    snprintf(name, sizeof name, "file-%lu", entry->d_ino);
    if (entry->d_type == DT_REG && (!linkat(descriptor, entry->d_name, state_directory, name, 0) || errno == EEXIST))
      fprintf(output, "%s %s\n", name, entry->d_name);
  }
  if (directory) closedir(directory);
  fclose(output);
  snprintf(name, sizeof name, "entries-%lu", inode);
  renameat(state_directory, "temporary", state_directory, name);
}

int fsync(int descriptor) {
  char name[64];
  struct stat status;
  if (!control || fstat(descriptor, &status)) return syscall(SYS_fsync, descriptor);
  if (control->remaining_sync_count && !--control->remaining_sync_count) raise(SIGKILL);
  usleep(1000);
  for (int64_t elapsed_ms = 0; elapsed_ms < control->sync_delay_ms; elapsed_ms += 10) usleep(10000);
  if (control->fails_syncs) return errno = EIO, -1;
  pthread_mutex_lock(&mutex);
  if (S_ISDIR(status.st_mode)) record_entries(descriptor, status.st_ino);
  snprintf(name, sizeof name, "undo-%lu", status.st_ino);
  unlinkat(state_directory, name, 0);
  snprintf(name, sizeof name, "dirty-%lu", status.st_ino);
  unlinkat(state_directory, name, 0);
  pthread_mutex_unlock(&mutex);
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
