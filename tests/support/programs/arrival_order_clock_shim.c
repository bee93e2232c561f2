/* LD_PRELOAD library that gives one process the receive timestamps that follow a step of the machine's wall clock.
 *
 * RECEIVE_CLOCK_FILE holds two 64-bit values in nanoseconds, which may change while the process runs: the Unix time of the
 * step, and the offset that is added to each later SCM_TIMESTAMPNS.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct {
    int64_t time_ns, offset_ns;
} *step;

__attribute__((constructor)) static void map_clock_file(void) {
    step = mmap(NULL, sizeof *step, PROT_READ, MAP_SHARED, open(getenv("RECEIVE_CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
    if (step == MAP_FAILED) _exit(99);
}

ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t length = syscall(SYS_recvmsg, socket, message, flags);
    if (length < 0) return length;
    for (struct cmsghdr *header = CMSG_FIRSTHDR(message); header; header = CMSG_NXTHDR(message, header)) {
        if (header->cmsg_level != SOL_SOCKET || header->cmsg_type != SCM_TIMESTAMPNS) continue;
        struct timespec *time = (struct timespec *)CMSG_DATA(header);
        int64_t time_ns = time->tv_sec * 1000000000 + time->tv_nsec;
        if (time_ns >= step->time_ns) time_ns += step->offset_ns;
        time->tv_sec = time_ns / 1000000000, time->tv_nsec = time_ns % 1000000000;
    }
    return length;
}
