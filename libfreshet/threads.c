//go:build cgo

// Gives Go its threads. The runtime aborts the whole program if it cannot start one, so they are started beforehand,
// when a failure can still be an error. `build` has the runtime call goStartThread in place of pthread_create.

#undef pthread_create
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <time.h>

// Besides one for each core, Go needs threads for its monitor and its poller, and one for each system call that lasts.
enum { OTHER_THREADS = 12 };
// A thread beyond the reserve is tried for so many pauses. Go does that 20 times before it aborts, which makes 10 s.
enum { PAUSE_NS = 5000000, PAUSES = 100 };

typedef struct {
  void *(*run)(void *);
  void *argument;
} task;

// A spare is a thread that waits for its task. This lies on its stack.
typedef struct spare {
  pthread_t thread;
  pthread_cond_t has_task;
  task task;
  struct spare *next;
} spare;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t spare_is_waiting = PTHREAD_COND_INITIALIZER;
static spare *spares;
// How many spares have been started, and how many of those are not yet in the list.
static int reserved, starting;
// runtime is what Go has asked for as it was loaded. That thread starts all the rest, so it waits for goBegin.
static task runtime;

static void *wait_for_task(void *unused) {
  spare self = {.thread = pthread_self(), .has_task = PTHREAD_COND_INITIALIZER};
  pthread_mutex_lock(&lock);
  self.next = spares, spares = &self, starting--;
  pthread_cond_broadcast(&spare_is_waiting);
  while (self.task.run == NULL) pthread_cond_wait(&self.has_task, &lock);
  pthread_mutex_unlock(&lock);
  return self.task.run(self.task.argument);
}

// Reports whether there was a spare.
static int give_to_spare(task task, pthread_t *thread) {
  pthread_mutex_lock(&lock);
  spare *first = spares;
  if (first != NULL) {
    spares = first->next, first->task = task, *thread = first->thread;
    pthread_cond_signal(&first->has_task);
  }
  pthread_mutex_unlock(&lock);
  return first != NULL;
}

// Starts spares until there have been so many. They have the default stack, as Go expects, and take no signal.
static int reserve(int count) {
  sigset_t all, callers_mask;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &callers_mask);
  pthread_mutex_lock(&lock);
  int failure = 0;
  for (pthread_t thread; reserved < count; reserved++, starting++) {
    if ((failure = pthread_create(&thread, NULL, wait_for_task, NULL)) != 0) break;
  }
  while (starting > 0) pthread_cond_wait(&spare_is_waiting, &lock);
  pthread_mutex_unlock(&lock);
  pthread_sigmask(SIG_SETMASK, &callers_mask, NULL);
  return failure;
}

static void *end_at_once(void *unused) { return unused; }

// Ends spares until so many threads are left.
static void give_back(int count) {
  pthread_t thread;
  for (; reserved > count && give_to_spare((task){end_at_once, NULL}, &thread); reserved--) pthread_join(thread, NULL);
}

// The loader calls it until it returns zero, and only then calls Go. If it fails, the program has its threads back.
int goBegin(void) {
  static int has_begun; // Two copies of the loader may share this library.
  if (has_begun) return 0;
  int failure = reserve(OTHER_THREADS + 1);
  if (failure != 0) {
    give_back(0);
    return failure;
  }
  pthread_t thread;
  has_begun = give_to_spare(runtime, &thread);
  return pthread_detach(thread);
}

// Returns for how many of the cores there are threads. If the limit is near, the program keeps half of what is left.
int reserve_threads(int cores) {
  if (reserve(OTHER_THREADS + cores) != 0) give_back(OTHER_THREADS + (reserved - OTHER_THREADS + 1) / 2);
  return reserved - OTHER_THREADS;
}

int goStartThread(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
  if (runtime.run == NULL) {
    runtime = (task){run, argument};
    return 0;
  }
  for (int pauses = 0; !give_to_spare((task){run, argument}, thread); pauses++) {
    int failure = pthread_create(thread, attributes, run, argument);
    if (failure != EAGAIN || pauses == PAUSES) return failure;
    nanosleep(&(struct timespec){.tv_nsec = PAUSE_NS}, NULL);
  }
  return pthread_detach(*thread);
}
