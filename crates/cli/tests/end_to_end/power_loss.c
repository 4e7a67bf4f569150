// Records in $SHADOW_DIRECTORY what each sync has made durable, and kills the process at a step of the
// watermark's writes. Each sync of the watermark or its directory has a step before it and one after it.
//
// `length-INODE` has the synced length of a log segment, and `content-INODE` the synced content of a
// watermark. A hard link with the watermark's name is its synced directory entry.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// Orders the two parallel syncs of a vote.
#define DELAY_US 20000

static atomic_int step_count;
// Set between a thread's sync of the watermark and its sync of the directory.
static _Thread_local char watermark_path[PATH_MAX];

static int is_log_delayed(void) { return strcmp(getenv("DELAYED_FILE"), "log") == 0; }

static void count_step(void) {
  if (++step_count == atoi(getenv("LAST_STEP"))) {
    if (!is_log_delayed()) usleep(DELAY_US);
    kill(getpid(), SIGKILL);
  }
}

static void format_shadow_path(char *path, const char *prefix, unsigned long number) {
  snprintf(path, PATH_MAX, "%s/%s-%lu", getenv("SHADOW_DIRECTORY"), prefix, number);
}

static void record_file(const char *path, const struct stat *status, int is_watermark) {
  char temporary[PATH_MAX], destination[PATH_MAX];
  format_shadow_path(temporary, "temporary", syscall(SYS_gettid));
  format_shadow_path(destination, is_watermark ? "content" : "length", status->st_ino);
  int input = open(path, O_RDONLY), output = open(temporary, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (is_watermark) sendfile(output, input, NULL, status->st_size);
  else dprintf(output, "%ld", (long)status->st_size);
  close(input);
  close(output);
  renameat(AT_FDCWD, temporary, AT_FDCWD, destination);
}

static void record_entry(void) {
  char temporary[PATH_MAX], destination[PATH_MAX];
  format_shadow_path(temporary, "link", syscall(SYS_gettid));
  snprintf(destination, PATH_MAX, "%s%s", getenv("SHADOW_DIRECTORY"), strrchr(watermark_path, '/'));
  link(watermark_path, temporary);
  renameat(AT_FDCWD, temporary, AT_FDCWD, destination);
  unlink(temporary);
}

int fsync(int descriptor) {
  char link_path[64], path[PATH_MAX] = "";
  struct stat status;
  snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
  if (readlink(link_path, path, PATH_MAX - 1) < 0 || fstat(descriptor, &status)) return -1;
  if (strstr(path, ".epochs")) {
    count_step();
    record_file(link_path, &status, 1);
    strcpy(strstr(strcpy(watermark_path, path), ".epochs"), ".epochs");
    count_step();
  } else if (S_ISDIR(status.st_mode) && strstr(path, "/keys") && watermark_path[0]) {
    count_step();
    record_entry();
    count_step();
  } else if (S_ISREG(status.st_mode)) {
    if (is_log_delayed()) usleep(DELAY_US);
    record_file(link_path, &status, 0);
  }
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
