// A PKCS#11 module that forwards to SoftHSM. If the file `hang-login` exists, the next C_Login deletes it, and never returns.
#include <dlfcn.h>
#include <unistd.h>

enum { FUNCTION_COUNT = 68, LOGIN_INDEX = 18 };
typedef unsigned long (*Login)(unsigned long, unsigned long, void *, unsigned long);
typedef struct {
    unsigned char version[2];
    void *functions[FUNCTION_COUNT];
} FunctionList;

static FunctionList *real_list, own_list;

static unsigned long log_in(unsigned long session, unsigned long user_type, void *pin, unsigned long pin_length) {
    if (unlink("hang-login") == 0)
        for (;;) pause();
    return ((Login)real_list->functions[LOGIN_INDEX])(session, user_type, pin, pin_length);
}

unsigned long C_GetFunctionList(FunctionList **list) {
    void *library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    unsigned long result = ((unsigned long (*)(FunctionList **))dlsym(library, "C_GetFunctionList"))(&real_list);
    own_list = *real_list;
    own_list.functions[LOGIN_INDEX] = log_in;
    *list = &own_list;
    return result;
}
