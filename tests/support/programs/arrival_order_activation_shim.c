/* LD_PRELOAD library that delays the activation of receive timestamps for one process.
 *
 * Linux activates them for the whole machine, in a work queue, so another program's socket would hide that delay. Here a
 * segment has no SCM_TIMESTAMPNS if it arrives within ACTIVATION_DELAY_NS of the process's first SO_TIMESTAMPNS.
 */
#define _GNU_SOURCE
#include <stdint.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t ACTIVATION_DELAY_NS = 1000000000;
static _Atomic int64_t activation_time_ns;

static int64_t convert_to_ns(const struct timespec *time) { return time->tv_sec * 1000000000 + time->tv_nsec; }

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == SOL_SOCKET && name == SO_TIMESTAMPNS && !activation_time_ns) {
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        activation_time_ns = convert_to_ns(&now) + ACTIVATION_DELAY_NS;
    }
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}

ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t length = syscall(SYS_recvmsg, socket, message, flags);
    struct cmsghdr *header = length < 0 ? NULL : CMSG_FIRSTHDR(message);
    if (header && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPNS &&
        convert_to_ns((struct timespec *)CMSG_DATA(header)) < activation_time_ns)
        message->msg_controllen = 0;
    return length;
}
