/* For LD_PRELOAD: each read of a file fails with EIO while $READ_FAULT_DIRECTORY has an entry named by its inode. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_unreadable(int descriptor) {
    struct stat status;
    char path[4096];
    int saved_errno = errno, result = 0;
    if (fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
        snprintf(path, sizeof path, "%s/%lu", getenv("READ_FAULT_DIRECTORY"), (unsigned long)status.st_ino);
        result = access(path, F_OK) == 0;
    }
    errno = result ? EIO : saved_errno;
    return result;
}

#define WRAP_READ(name, parameters, arguments)                   \
    ssize_t name parameters {                                    \
        static __typeof__(name) *original;                       \
        if (!original) original = dlsym(RTLD_NEXT, #name);       \
        return is_unreadable(source) ? -1 : original arguments;  \
    }

WRAP_READ(read, (int source, void *data, size_t size), (source, data, size))
WRAP_READ(readv, (int source, const struct iovec *parts, int count), (source, parts, count))
WRAP_READ(pread64, (int source, void *data, size_t size, off64_t offset), (source, data, size, offset))
WRAP_READ(preadv64, (int source, const struct iovec *parts, int count, off64_t offset), (source, parts, count, offset))
WRAP_READ(preadv64v2, (int source, const struct iovec *parts, int count, off64_t offset, int flags),
          (source, parts, count, offset, flags))
WRAP_READ(sendfile64, (int target, int source, off64_t *offset, size_t size), (target, source, offset, size))
