// Preloaded into a node, this gives each file with the sticky bit a bad sector: a read across its middle fails with EIO.
// The bit follows a file that is moved, and a file that is written anew does not have it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdbool.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

// An offset below zero means the file's own position.
static bool fails(int fd, off_t offset, size_t length) {
    struct stat file;
    if (fstat(fd, &file) != 0 || !S_ISREG(file.st_mode) || !(file.st_mode & S_ISVTX)) return false;
    off_t first = offset < 0 ? lseek(fd, 0, SEEK_CUR) : offset, bad = file.st_size / 2;
    if (bad < first || bad >= first + (off_t)length) return false;
    errno = EIO;
    return true;
}

ssize_t read(int fd, void *to, size_t length) {
    return fails(fd, -1, length) ? -1 : REAL(read)(fd, to, length);
}

ssize_t pread(int fd, void *to, size_t length, off_t offset) {
    return fails(fd, offset, length) ? -1 : REAL(pread)(fd, to, length, offset);
}

ssize_t pread64(int fd, void *to, size_t length, off64_t offset) {
    return pread(fd, to, length, offset);
}
