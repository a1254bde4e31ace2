// libfreshet itself: the functions of freshet.h, which load the library's Go part when the first of them is called.
//
// Go starts its threads, opens descriptors and installs signal handlers as soon as it is loaded. A program that is linked
// with it would have all that before its main has blocked a signal, closed what it has inherited, or forked its workers.

#define _GNU_SOURCE
#include "freshet.h"

#include <dlfcn.h>
#include <fenv.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

// Each function of freshet.h, and the function of the Go part that has the same parameters.
#define FUNCTIONS(X)                                                                                                 \
  X(open, goOpen) X(close, goClose) X(describe, goDescribe) X(lookup, goLookup) X(start, goStart) X(wait, goWait) \
  X(cancel, goCancel) X(decode, goDecode) X(load, goLoad) X(refresh, goRefresh) X(read_tensor, goReadTensor)

#define DECLARE(name, symbol) __typeof__(freshet_##name) *name;
static struct { FUNCTIONS(DECLARE) } go;

// FORKED is final. Such a process has the Go part without its threads, and would hang in it.
static _Atomic enum { UNLOADED, LOADED, FORKED } state;
static pthread_mutex_t loading = PTHREAD_MUTEX_INITIALIZER;
// How many threads hold that lock or wait for it. A child of that moment may have the lock, or half of the Go part.
static _Atomic int loaders;

// The size of a thread's stack for signals, of which the lowest part is a guard. Only the pages that are used take memory.
enum { SIGNAL_STACK = 1 << 20, SIGNAL_GUARD = 1 << 16 };
static pthread_key_t signal_stack;

// The Go part is in this library's folder. That is noted at once, since the program may change its working folder.
static char folder[PATH_MAX];

__attribute__((constructor)) static void note_folder(void) {
  Dl_info library;
  if (dladdr(folder, &library) && realpath(library.dli_fname, folder)) *strrchr(folder, '/') = '\0';
}

static freshet_status fail(freshet_status status, freshet_error *error, const char *message, const char *cause) {
  if (error != NULL) snprintf(error->message, sizeof error->message, "%s%s", message, cause);
  return status;
}

static void note_fork(void) {
  if (loaders > 0 || state == LOADED) state = FORKED;
}

__attribute__((constructor)) static void watch_forks(void) { pthread_atfork(NULL, NULL, note_fork); }

// It runs when a thread ends. The program may have given that thread another stack meanwhile.
static void free_signal_stack(void *memory) {
  stack_t current;
  sigaltstack(NULL, &current);
  if (current.ss_sp != memory || sigaltstack(&(stack_t){.ss_flags = SS_DISABLE, .ss_size = SIGNAL_STACK}, NULL) == 0) {
    munmap(memory, SIGNAL_STACK);
  }
}

// Go moves the program's handlers to the stack for signals, and leaves one of 32 KiB on each caller's thread that has none.
// A handler that was written for its thread's own stack could overrun that, at any time after the call.
static void give_signal_stack(void) {
  static _Thread_local int has_looked;
  stack_t current;
  if (has_looked) return;
  has_looked = 1;
  if (sigaltstack(NULL, &current) != 0 || !(current.ss_flags & SS_DISABLE)) return;
  void *memory = mmap(NULL, SIGNAL_STACK, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return;
  mprotect(memory, SIGNAL_GUARD, PROT_NONE);
  sigaltstack(&(stack_t){.ss_sp = memory, .ss_size = SIGNAL_STACK}, NULL);
  pthread_setspecific(signal_stack, memory);
}

// If it fails, as for want of a descriptor or a thread, the next call tries again.
static freshet_status start_go_part(freshet_error *error) {
  char path[PATH_MAX + sizeof GO_PART];
  snprintf(path, sizeof path, "%s/%s", folder, GO_PART);
  void *part = dlopen(path, RTLD_NOW | RTLD_LOCAL);
  int (*begin)(void);
#define LACKS(name, symbol) || (go.name = dlsym(part, #symbol)) == NULL
  if (part == NULL FUNCTIONS(LACKS) || (begin = dlsym(part, "goBegin")) == NULL) {
    return fail(FRESHET_INTERNAL, error, "keep " GO_PART " in the folder of libfreshet: ", dlerror());
  }
  if (pthread_key_create(&signal_stack, free_signal_stack) != 0) {
    return fail(FRESHET_INTERNAL, error, "the process has no key left for thread-specific data", "");
  }
  int failure = begin();
  if (failure != 0) {
    pthread_key_delete(signal_stack);
    return fail(FRESHET_UNAVAILABLE, error, "libfreshet cannot start its threads: raise the limit, or try again: ",
                strerror(failure));
  }
  state = LOADED;
  return FRESHET_OK;
}

// Go's threads inherit the signal mask and the floating-point settings of the thread that loads it. With all signals
// blocked, the kernel gives them none that the program waits for.
static freshet_status load_locked(freshet_error *error) {
  sigset_t all, callers_mask;
  fenv_t callers_settings;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &callers_mask);
  fegetenv(&callers_settings);
  fesetenv(FE_DFL_ENV);
  freshet_status status = start_go_part(error);
  fesetenv(&callers_settings);
  pthread_sigmask(SIG_SETMASK, &callers_mask, NULL);
  return status;
}

static freshet_status load(freshet_error *error) {
  if (state == LOADED) return FRESHET_OK;
  if (state == FORKED) {
    return fail(FRESHET_FORKED, error, "this process was forked after a call of libfreshet: fork first, or call exec", "");
  }
  loaders++;
  pthread_mutex_lock(&loading);
  freshet_status status = state == LOADED ? FRESHET_OK : load_locked(error);
  pthread_mutex_unlock(&loading);
  loaders--;
  return status;
}

// A call runs Go on the caller's thread, and on a small stack that a profiler's handler would overrun. It may also write
// to a broken connection there. So these two signals are held back, and any other can still interrupt a long wait.
static void hold_signals(sigset_t *callers_mask) {
  sigset_t held;
  sigemptyset(&held);
  sigaddset(&held, SIGPROF);
  sigaddset(&held, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &held, callers_mask);
  // Go turns a bad pointer into an error, but the kernel kills a process whose thread has blocked the fault.
  if (sigismember(callers_mask, SIGSEGV) || sigismember(callers_mask, SIGBUS)) {
    sigset_t faults;
    sigemptyset(&faults);
    sigaddset(&faults, SIGSEGV);
    sigaddset(&faults, SIGBUS);
    pthread_sigmask(SIG_UNBLOCK, &faults, NULL);
  }
}

// A SIGPIPE that has come meanwhile is from the call's own write, which has dealt with the error.
static void release_signals(const sigset_t *callers_mask) {
#ifdef __linux__ // macOS has no sigtimedwait.
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  if (!sigismember(callers_mask, SIGPIPE)) sigtimedwait(&broken_pipe, NULL, &(struct timespec){0});
#endif
  pthread_sigmask(SIG_SETMASK, callers_mask, NULL);
}

#define RETURN_FROM_GO(name, ...)           \
  freshet_status status = load(error);      \
  if (status != FRESHET_OK) return status;  \
  give_signal_stack();                      \
  sigset_t callers_mask;                    \
  hold_signals(&callers_mask);              \
  status = go.name(__VA_ARGS__, error);     \
  release_signals(&callers_mask);           \
  return status

freshet_status freshet_open(const freshet_options *options, uint32_t timeout_ms, freshet_reader *reader,
                            freshet_error *error) {
  RETURN_FROM_GO(open, options, timeout_ms, reader);
}

freshet_status freshet_close(freshet_reader reader, freshet_error *error) { RETURN_FROM_GO(close, reader); }

freshet_status freshet_describe(freshet_reader reader, const char *table, freshet_table *description,
                                freshet_error *error) {
  RETURN_FROM_GO(describe, reader, table, description);
}

freshet_status freshet_lookup(freshet_reader reader, const freshet_query *queries, size_t query_count,
                              const freshet_buffers *buffers, uint32_t timeout_ms, freshet_error *error) {
  RETURN_FROM_GO(lookup, reader, queries, query_count, buffers, timeout_ms);
}

freshet_status freshet_start(freshet_reader reader, const freshet_query *queries, size_t query_count,
                             const freshet_buffers *buffers, uint32_t timeout_ms, freshet_call *call,
                             freshet_error *error) {
  RETURN_FROM_GO(start, reader, queries, query_count, buffers, timeout_ms, call);
}

freshet_status freshet_wait(freshet_call call, uint32_t wait_ms, freshet_error *error) {
  RETURN_FROM_GO(wait, call, wait_ms);
}

freshet_status freshet_cancel(freshet_call call, freshet_error *error) { RETURN_FROM_GO(cancel, call); }

freshet_status freshet_decode(uint32_t format, uint32_t dimension, const void *values, size_t value_bytes,
                              float *weights, size_t weight_count, freshet_error *error) {
  RETURN_FROM_GO(decode, format, dimension, values, value_bytes, weights, weight_count);
}

freshet_status freshet_load(freshet_reader reader, const freshet_model *model, uint32_t timeout_ms,
                            freshet_reader *loaded, freshet_error *error) {
  RETURN_FROM_GO(load, reader, model, timeout_ms, loaded);
}

freshet_status freshet_refresh(freshet_reader loaded, uint32_t timeout_ms, freshet_reader *next, freshet_error *error) {
  RETURN_FROM_GO(refresh, loaded, timeout_ms, next);
}

freshet_status freshet_read_tensor(freshet_reader loaded, const char *table, const char *name, float *weights,
                                   size_t weight_count, freshet_error *error) {
  RETURN_FROM_GO(read_tensor, loaded, table, name, weights, weight_count);
}
