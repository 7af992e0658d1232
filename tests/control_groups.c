// Preloaded, it shows a process the control groups that are described under $GROUPS_FOLDER.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const char *moved(const char *path, char *room) {
    if (!path) return path;
    if (!fnmatch("/proc/*/cgroup", path, 0) || !fnmatch("/proc/*/mountinfo", path, 0))
        path = strrchr(path, '/');
    else if (fnmatch("/sys/fs/cgroup*", path, 0))
        return path;
    snprintf(room, 4096, "%s%s", getenv("GROUPS_FOLDER"), path);
    return room;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    char room[4096];
    int (*real)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return real(moved(path, room), flags, mode);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *out) {
    char room[4096];
    int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
    return real(folder, moved(path, room), flags, mask, out);
}
