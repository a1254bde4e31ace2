/* Uses libfreshet rightly and wrongly, for test_c_library.py. Its arguments are a check's name, relays and certificates. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fenv.h>
#include <freshet.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#define WAIT 60000
#define CANNOT_RUN_HERE 77
#define CHECK(condition) \
  do { if (!(condition)) { fprintf(stderr, "line %d: %s\n", __LINE__, error.message); exit(1); } } while (0)
#define EXPECT(status, call) CHECK((call) == FRESHET_##status)

static _Thread_local freshet_error error;
static freshet_reader reader;
static const uint64_t ids[] = {7, 5000, 7};
static const freshet_query users = {"users", FRESHET_FP32, 8, ids, 3};

typedef struct { float values[3][8]; uint64_t versions[3]; uint8_t found[3], answered[3]; } columns;

static freshet_buffers buffers_of(columns *c) {
  memset(c, 0xff, sizeof *c);
  return (freshet_buffers){c->values, sizeof c->values, c->versions, c->found, c->answered, 3};
}

static void check_rows(const columns *c) {
  CHECK(!memcmp(c->found, "\1\0\1", 3) && !memcmp(c->answered, "\1\1\1", 3));
  CHECK(c->values[0][0] != 0 && c->values[1][0] == 0 && !memcmp(c->values[0], c->values[2], sizeof c->values[0]));
}

static void await_the_test(void) {
  puts("ready");
  fflush(stdout);
  CHECK(getchar() == '\n');
}

static void wrong_arguments(void) {
  columns c;
  const freshet_buffers good = buffers_of(&c);
  freshet_buffers b;
  freshet_query q;
  freshet_reader other;
  float weights[8];
#define LOOK_UP(status, change) q = users, b = good, change; EXPECT(status, freshet_lookup(reader, &q, 1, &b, WAIT, &error))
  LOOK_UP(INVALID, b.rows = 2);
  LOOK_UP(INVALID, b.value_bytes--);
  LOOK_UP(INVALID, b.values = NULL);
  LOOK_UP(INVALID, b.versions = NULL);
  LOOK_UP(INVALID, b.found = NULL);
  LOOK_UP(INVALID, q.ids = NULL);
  LOOK_UP(INVALID, q.table = NULL);
  LOOK_UP(INVALID, q.format = 257);
  LOOK_UP(INVALID, q.dimension = 0);
  LOOK_UP(INVALID, q.count = b.rows = b.value_bytes = SIZE_MAX);
  LOOK_UP(INVALID, q.count = SIZE_MAX / 32 + 2);
  LOOK_UP(MISFIT, q.dimension = 4);
  LOOK_UP(MISFIT, q.format = FRESHET_FP16);
  LOOK_UP(MISFIT, q.table = "tower");
  CHECK(c.found[0] == 0xff);
  LOOK_UP(UNAVAILABLE, q.table = "nobody");
  CHECK(strstr(error.message, "unknown table") && !memcmp(c.answered, "\0\0\0", 3));
  void *unmapped = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  LOOK_UP(INTERNAL, q.ids = unmapped);
  LOOK_UP(INTERNAL, b.versions = unmapped);
  LOOK_UP(OK, q.count = 0);
  LOOK_UP(OK, q.count = 3);
  check_rows(&c);
  EXPECT(OK, freshet_lookup(reader, NULL, 0, &good, WAIT, &error));
  EXPECT(INVALID, freshet_lookup(reader, NULL, 1, &good, WAIT, &error));
  EXPECT(INVALID, freshet_lookup(reader, &users, SIZE_MAX, &good, WAIT, &error));
  EXPECT(INVALID, freshet_lookup(reader, &users, 1, NULL, WAIT, NULL));
  EXPECT(INVALID, freshet_lookup(reader, &users, 1, &good, 0, &error));
  EXPECT(INVALID, freshet_decode(FRESHET_FP32, 8, c.values, 31, weights, 8, &error));
  EXPECT(INVALID, freshet_decode(FRESHET_FP32, 8, c.values, 64, weights, 8, &error));
  const struct { uint8_t codes[4]; float scale, bias; } fused[] = {{{0, 1, 2, 3}, 2, 1}, {{4, 5, 6, 7}, 1, 0}};
  EXPECT(OK, freshet_decode(FRESHET_INT8, 4, fused, sizeof fused, weights, 8, &error));
  CHECK(weights[3] == 7 && weights[4] == 4);
  EXPECT(INVALID, freshet_open(&(freshet_options){0}, WAIT, &other, &error));
  EXPECT(INVALID, freshet_refresh(reader, WAIT, &other, &error));
  EXPECT(INVALID, freshet_wait(reader, 0, &error));
  EXPECT(OK, freshet_close(reader, &error));
  EXPECT(INVALID, freshet_close(reader, &error));
  LOOK_UP(INVALID, q.count = 3);
}

/* The test's module Unusual. It prints two of its tensors. */
static void towers(void) {
  const int64_t square[] = {2, 2}, two[] = {2}, flat[] = {4}, order[] = {1, 0}, other_order[] = {0, 1}, huge[] = {1LL << 40, 1LL << 40};
  const freshet_tensor good[] = {
      {"second.weight", square, 2, NULL, NULL, 0}, {"first.weight", square, 2, "second.weight", NULL, 0},
      {"order", two, 1, NULL, order, 2},           {"norm.running_var", two, 1, NULL, NULL, 0},
      {"norm.running_mean", two, 1, NULL, NULL, 0}, {"norm.num_batches_tracked", NULL, 0, NULL, order, 1}};
  freshet_tensor t[6];
  freshet_tower tower;
  freshet_embedding e;
  const freshet_model model = {&tower, 1, &e, 1};
  freshet_reader loaded;
#define LOAD(status, change) \
  memcpy(t, good, sizeof t), tower = (freshet_tower){"unusual", t, 6}; \
  e = (freshet_embedding){"items", FRESHET_FP16, 8, "{\"mode\": \"sum\", \"num_embeddings\": 1000}"}, change; \
  EXPECT(status, freshet_load(reader, &model, WAIT, &loaded, &error))
  LOAD(MISFIT, t[0].name = t[1].tied_to = "third.weight");
  LOAD(MISFIT, (t[0].shape = t[1].shape = flat, t[0].rank = t[1].rank = 1));
  LOAD(MISFIT, t[1].tied_to = NULL);
  LOAD(MISFIT, t[2].integers = other_order);
  LOAD(MISFIT, tower.table = "users");
  LOAD(MISFIT, e.dimension = 4);
  LOAD(MISFIT, e.options = NULL);
  LOAD(MISFIT, e.options = "{\"mode\": \"mean\", \"num_embeddings\": 1000}");
  CHECK(strstr(error.message, "\"mode\":\"sum\"") && loaded == 0);
  LOAD(INVALID, e.options = "sum");
  LOAD(INVALID, t[0].shape = huge);
  LOAD(INVALID, t[0].rank = SIZE_MAX);
  LOAD(INVALID, t[1].tied_to = "nobody");
  LOAD(INVALID, t[2].integer_count = 1);
  LOAD(INVALID, t[3].name = NULL);
  LOAD(INVALID, tower.tensor_count = 0);
  LOAD(INVALID, tower.table = "unusual@base");
  LOAD(OK, loaded = 0);
  EXPECT(OK, freshet_close(reader, &error)); /* The loaded reader keeps the connections. */
  EXPECT(OK, freshet_refresh(loaded, WAIT, &reader, &error));
  float w[6];
  EXPECT(INVALID, freshet_read_tensor(reader, "unusual", "second.weight", w, 6, &error));
  EXPECT(INVALID, freshet_read_tensor(reader, "unusual", "order", w, 2, &error));
  EXPECT(INVALID, freshet_read_tensor(reader, "tower", "second.weight", w, 4, &error));
  EXPECT(OK, freshet_read_tensor(reader, "unusual", "second.weight", w, 4, &error));
  EXPECT(OK, freshet_read_tensor(reader, "unusual", "norm.running_var", w + 4, 2, &error));
  for (int i = 0; i < 6; i++) printf("%.9g\n", w[i]);
}

static void *start_and_end(void *unused) {
  for (int i = 0; i < 200; i++) {
    columns c;
    freshet_buffers b = buffers_of(&c);
    freshet_call call;
    EXPECT(OK, freshet_start(reader, &users, 1, &b, WAIT, &call, &error));
    EXPECT(OK, i % 2 ? freshet_cancel(call, &error) : freshet_wait(call, 2 * WAIT, &error));
    EXPECT(INVALID, freshet_wait(call, 0, &error));
    if (i % 2 == 0) check_rows(&c);
  }
  return unused;
}

static void threads(void) {
  pthread_t all[4];
  for (int i = 0; i < 4; i++) CHECK(!pthread_create(&all[i], NULL, start_and_end, NULL));
  for (int i = 0; i < 4; i++) CHECK(!pthread_join(all[i], NULL));
}

/* The test stops all hosts, and later lets them go on. */
static void stalled(void) {
  columns c, cancelled;
  freshet_buffers b = buffers_of(&c);
  freshet_call call;
  await_the_test();
  EXPECT(UNAVAILABLE, freshet_lookup(reader, &users, 1, &b, 50, &error));
  CHECK(!memcmp(c.answered, "\0\0\0", 3));
  EXPECT(OK, freshet_start(reader, &users, 1, &b, WAIT, &call, &error));
  EXPECT(PENDING, freshet_wait(call, 0, &error));
  EXPECT(PENDING, freshet_wait(call, 50, &error));
  EXPECT(OK, freshet_cancel(call, &error));
  buffers_of(&c);
  memcpy(&cancelled, &c, sizeof c);
  await_the_test();
  start_and_end(NULL);
  CHECK(!memcmp(&c, &cancelled, sizeof c));
}

/* The cluster has a bound of a few seconds, so on a busy machine any call may have to be repeated. */
static void expired(void) {
  const int64_t shape[] = {1, 1};
  const freshet_tower tower = {"tower", &(freshet_tensor){.name = "weight", .shape = shape, .rank = 2}, 1};
  freshet_reader loaded, next;
  columns c;
  freshet_buffers b = buffers_of(&c);
  float weight;
  alarm(120);
  while (freshet_load(reader, &(freshet_model){&tower, 1, NULL, 0}, WAIT, &loaded, &error)) usleep(50000);
  while (!freshet_lookup(loaded, &users, 1, &b, WAIT, &error) || !strstr(error.message, "the towers may")) usleep(50000);
  CHECK(!memcmp(c.answered, "\0\0\0", 3));
  EXPECT(UNAVAILABLE, freshet_read_tensor(loaded, "tower", "weight", &weight, 1, &error));
  while (freshet_refresh(loaded, WAIT, &next, &error) || freshet_lookup(next, &users, 1, &b, WAIT, &error)) usleep(50000);
}

/* The cluster has a bound of six seconds. */
static void held_up(void) {
  columns c;
  freshet_buffers b = buffers_of(&c);
  freshet_call call;
  alarm(120);
  while (freshet_lookup(reader, &users, 1, &b, WAIT, &error)) usleep(50000);
  EXPECT(OK, freshet_start(reader, &users, 1, &b, 500, &call, &error));
  sleep(7);
  EXPECT(UNAVAILABLE, freshet_wait(call, WAIT, &error));
  CHECK(!memcmp(c.answered, "\0\0\0", 3));
}

static void forked(void) {
  columns c;
  freshet_buffers b = buffers_of(&c);
  if (fork() == 0) {
    alarm(60);
    EXPECT(FORKED, freshet_lookup(reader, &users, 1, &b, WAIT, &error));
    EXPECT(FORKED, freshet_open(NULL, WAIT, &reader, &error));
    CHECK(strstr(error.message, "forked"));
    exit(0);
  }
  int status;
  CHECK(wait(&status) > 0 && status == 0);
  EXPECT(OK, freshet_lookup(reader, &users, 1, &b, WAIT, &error));
  check_rows(&c);
}

static freshet_options options;

static void open_and_look_up(void) {
  columns c;
  freshet_buffers b = buffers_of(&c);
  EXPECT(OK, freshet_open(&options, WAIT, &reader, &error));
  EXPECT(OK, freshet_lookup(reader, &users, 1, &b, WAIT, &error));
  check_rows(&c);
}

static int entries_of(const char *path) {
  int count = 0;
  DIR *folder = opendir(path);
  for (struct dirent *entry; (entry = readdir(folder));) count += entry->d_name[0] != '.';
  closedir(folder);
  return count;
}

/* The test gives it a soft limit of 256 descriptors. It then begins as a daemon does, and forks a worker. */
static void untouched(void) {
  struct rlimit limit;
  struct sigaction action;
  usleep(100000);
  CHECK(entries_of("/proc/self/task") == 1 && entries_of("/proc/self/fd") == 4);
  CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == 256);
  CHECK(!sigaction(SIGSEGV, NULL, &action) && action.sa_handler == SIG_DFL);
  closefrom(3);
  CHECK(!chdir("/"));
  feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
  pid_t worker = fork();
  open_and_look_up();
  CHECK(fegetexcept() == (FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW));
  CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == 256); /* A higher one could overrun an fd_set. */
  int status;
  CHECK(worker == 0 || (wait(&status) > 0 && status == 0));
}

/* It blocks signals only after its first calls, and must still be the one that gets each. */
static void waits_for_signals(void) {
  const int numbers[] = {SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGCHLD, SIGPROF, SIGPIPE};
  threads();
  for (size_t i = 0; i < sizeof numbers / sizeof *numbers; i++) {
    sigset_t wanted, before;
    sigemptyset(&wanted);
    sigaddset(&wanted, numbers[i]);
    CHECK(!pthread_sigmask(SIG_BLOCK, &wanted, &before) && !sigismember(&before, numbers[i]));
    start_and_end(NULL);
    CHECK(!kill(getpid(), numbers[i]));
    usleep(50000); /* Any thread that would take it has done so by now. */
    CHECK(sigtimedwait(&wanted, NULL, &(struct timespec){0}) == numbers[i]);
  }
}

static freshet_status decode(const void *values) {
  float weight;
  return freshet_decode(FRESHET_FP32, 1, values, sizeof weight, &weight, 1, NULL);
}

static void *decode_one(void *unused) {
  (void)unused;
  CHECK(decode(&(float){1}) == FRESHET_OK);
  return NULL;
}

/* A child may or may not be refused, but none may hang. */
static void forks_during_the_first_call(void) {
  pthread_t first;
  CHECK(!pthread_create(&first, NULL, decode_one, NULL));
  for (int i = 0; i < 60; i++) {
    if (fork() == 0) {
      alarm(60);
      freshet_status status = decode(&(float){1});
      _exit(status != FRESHET_OK && status != FRESHET_FORKED);
    }
  }
  for (int status; wait(&status) > 0;) CHECK(status == 0);
  CHECK(!pthread_join(first, NULL));
}

static void forks_after_a_failed_first_call(void) {
  struct rlimit limit;
  int status;
  CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, limit.rlim_max}));
  CHECK(decode(&(float){1}) == FRESHET_INTERNAL && !setrlimit(RLIMIT_NOFILE, &limit));
  if (fork() == 0) _exit(decode(&(float){1}) != FRESHET_OK);
  CHECK(wait(&status) > 0 && status == 0);
}

static void use_much_stack(int number) {
  volatile char buffer[500000];
  for (size_t i = 0; i < sizeof buffer; i++) buffer[i] = (char)number;
}

static void *call_and_raise(void *unused) {
  open_and_look_up();
  CHECK(!raise(SIGHUP) && !raise(SIGPROF));
  open_and_look_up();
  return unused;
}

static void has_large_handlers(void) {
  pthread_t other;
  signal(SIGHUP, use_much_stack);
  signal(SIGPROF, use_much_stack);
  call_and_raise(NULL);
  CHECK(!pthread_create(&other, NULL, call_and_raise, NULL) && !pthread_join(other, NULL));
}

static void blocks_all_signals(void) {
  sigset_t all, after;
  sigfillset(&all);
  CHECK(!pthread_sigmask(SIG_BLOCK, &all, NULL));
  decode_one(NULL);
  CHECK(decode(mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) == FRESHET_INTERNAL);
  CHECK(!pthread_sigmask(SIG_BLOCK, NULL, &after) && sigismember(&after, SIGSEGV));
}

/* No limit on threads binds root, so root becomes another user, and keeps only its right to the test's files. */
static void forbid_threads(void) {
  struct rlimit limit;
  CHECK(!setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}) && !getrlimit(RLIMIT_NPROC, &limit));
  CHECK(!setrlimit(RLIMIT_NPROC, &(struct rlimit){0, limit.rlim_max}));
  if (geteuid() == 0) {
    if (setresuid(65534, 65534, 0)) exit(CANNOT_RUN_HERE);
    setfsuid(0);
  }
  pthread_t other;
  if (!pthread_create(&other, NULL, decode_one, NULL)) exit(CANNOT_RUN_HERE);
}

static void opens_with_no_thread_to_spare(void) {
  struct rlimit limit;
  CHECK(!getrlimit(RLIMIT_NPROC, &limit));
  forbid_threads();
  EXPECT(UNAVAILABLE, freshet_open(&options, 1000, &reader, &error));
  CHECK(strstr(error.message, "cannot start its threads") && !setrlimit(RLIMIT_NPROC, &limit));
  open_and_look_up();
}

static pthread_barrier_t threads_forbidden;

static void *look_up_with_no_thread_to_spare(void *unused) {
  pthread_barrier_wait(&threads_forbidden);
  columns c;
  freshet_buffers b = buffers_of(&c);
  for (int i = 0; i < 20; i++) EXPECT(OK, freshet_lookup(reader, &users, 1, &b, WAIT, &error));
  check_rows(&c);
  return unused;
}

static void serves_with_no_thread_to_spare(void) {
  pthread_t all[100];
  CHECK(!pthread_barrier_init(&threads_forbidden, NULL, 101));
  for (int i = 0; i < 100; i++) CHECK(!pthread_create(&all[i], NULL, look_up_with_no_thread_to_spare, NULL));
  forbid_threads();
  pthread_barrier_wait(&threads_forbidden);
  for (int i = 0; i < 100; i++) CHECK(!pthread_join(all[i], NULL));
}

int main(int count, char **arguments) {
  CHECK(count == 4);
  options = (freshet_options){.relays = arguments[2], .tls = arguments[3]};
#define RUN(check) if (!strcmp(arguments[1], #check)) return check(), 0
  RUN(untouched);
  RUN(forks_during_the_first_call);
  RUN(forks_after_a_failed_first_call);
  RUN(has_large_handlers);
  RUN(blocks_all_signals);
  RUN(opens_with_no_thread_to_spare);
  EXPECT(OK, freshet_open(&options, WAIT, &reader, &error));
  RUN(waits_for_signals);
  RUN(held_up);
  RUN(wrong_arguments);
  RUN(towers);
  RUN(threads);
  RUN(stalled);
  RUN(expired);
  RUN(forked);
  RUN(serves_with_no_thread_to_spare);
  return 2;
}
