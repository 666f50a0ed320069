// A preloaded library that resolves `replica.test` to the space-separated REPLICA_TEST_ADDRESSES, in
// that order. Unlike a private /etc/hosts, it needs no privileges.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints,
                struct addrinfo **result) {
    __typeof__(getaddrinfo) *resolve_name = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!name || strcmp(name, "replica.test")) return resolve_name(name, service, hints, result);
    char *addresses = strdupa(getenv("REPLICA_TEST_ADDRESSES"));
    while (addresses) {
        if (resolve_name(strsep(&addresses, " "), service, hints, result)) abort();
        while (*result) result = &(*result)->ai_next;
    }
    return 0;
}
