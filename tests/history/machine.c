// Preloaded into a node, it imitates a failing machine. Files in the folder $FAULTS say how:
//   skew    its seconds are added to the wall clock
//   full    writes under $DISK give ENOSPC
//   nosync  syncs of the Raft log give EIO
//   vmstat  stands for /proc/vmstat, which counts the kills for lack of memory where no control group does
//   slow    syncs take 0.2 s under the path that it holds, or the seconds on its second line
// Reading a file that has the sticky bit gives EIO, as a bad sector does.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

static char *fault(char *path, const char *name) {
  snprintf(path, 512, "%s/%s", getenv("FAULTS"), name);
  return path;
}

static int hits(const char *name, int fd, const char *part) {
  char link[64], path[512];
  if (access(fault(path, name), F_OK)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  memset(path, 0, sizeof path);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static int is_full(int fd) { return hits("full", fd, getenv("DISK")); }
static int fail(int number) { return errno = number, -1; }

int clock_gettime(clockid_t id, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  char path[512], text[32] = {0};
  int status = real(id, time), saved = errno, fd;
  if (id == CLOCK_REALTIME && (fd = open(fault(path, "skew"), O_RDONLY | O_CLOEXEC)) >= 0) {
    if (syscall(SYS_read, fd, text, sizeof text - 1) > 0) time->tv_sec += atol(text);
    close(fd);
  }
  return errno = saved, status;
}

int open64(const char *name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  char path[512];
  if (name && (strstr(name, "/memory.events") || strstr(name, "/memory.oom_control"))) return fail(ENOENT);
  if (name && !strcmp(name, "/proc/vmstat") && !access(fault(path, "vmstat"), F_OK)) name = path;
  return syscall(SYS_openat, AT_FDCWD, name, flags, mode);
}

ssize_t read(int fd, void *bytes, size_t count) {
  struct stat file;
  int is_bad = !fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_mode & S_ISVTX;
  return is_bad ? fail(EIO) : syscall(SYS_read, fd, bytes, count);
}

ssize_t write(int fd, const void *bytes, size_t count) {
  return is_full(fd) ? fail(ENOSPC) : syscall(SYS_write, fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
  return is_full(fd) ? fail(ENOSPC) : syscall(SYS_writev, fd, parts, count);
}

// The log is written over its old pages, which a full disk allows.
ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
  int fails = is_full(fd) && !hits("full", fd, "raft.redb");
  return fails ? fail(ENOSPC) : syscall(SYS_pwrite64, fd, bytes, count, at);
}

static void dawdle(int fd) {
  char path[512], part[512] = {0};
  int file = open(fault(path, "slow"), O_RDONLY | O_CLOEXEC);
  if (file < 0) return;
  if (syscall(SYS_read, file, part, sizeof part - 1) > 0) {
    char *seconds = strchr(part, '\n');
    if (seconds) *seconds++ = 0;
    if (hits("slow", fd, part)) usleep(seconds ? 1e6 * atof(seconds) : 200000);
  }
  close(file);
}

int fdatasync(int fd) {
  dawdle(fd);
  return hits("nosync", fd, "raft.redb") ? fail(EIO) : syscall(SYS_fdatasync, fd);
}
