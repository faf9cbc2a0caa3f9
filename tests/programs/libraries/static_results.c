/* `main` keeps pointers to libc's static data, and a thread reads them. */
#define _GNU_SOURCE
#include "../threads/common.h"
#include <grp.h>
#include <langinfo.h>
#include <locale.h>
#include <mntent.h>
#include <netdb.h>
#include <netinet/ether.h>
#include <pwd.h>
#include <shadow.h>

static const char *digits[2], *day;
static struct servent *service;
static struct protoent *protocol;
static struct hostent *host;
static struct passwd *user;
static struct group *group;
static struct spwd *shadow;
static struct mntent *mount;
static struct ether_addr *card;

static void *print(void *unused) {
    printf("%s %s %s %s %d\n", digits[0], digits[1], day, host->h_name, host->h_addr[0]);
    printf("%s %s %s %s %d\n", user->pw_name, group->gr_name, shadow->sp_namp, mount->mnt_dir, card->ether_addr_octet[5]);
    if (service && protocol) printf("%s %s %s %d\n", service->s_name, service->s_proto, protocol->p_name, protocol->p_proto);
    return unused;
}

int main(void) {
    int point, sign;
    setlocale(LC_ALL, "C.UTF-8");
    digits[0] = qecvt(1500, 4, &point, &sign), digits[1] = qfcvt(-2.25, 3, &point, &sign), day = nl_langinfo(DAY_1);
    printf("%d %d\n", point, sign);
    service = getservbyname("ssh", "tcp"), protocol = getprotobyname("udp"), host = gethostbyname2("127.0.0.1", AF_INET);
    user = getpwent(), group = getgrent(), shadow = sgetspent("ann:*:1::::::");
    mount = getmntent(setmntent("/proc/mounts", "r")), card = ether_aton("1:2:3:4:5:6");
    finish(start(print, NULL));
}
