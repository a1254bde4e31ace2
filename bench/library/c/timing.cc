// Times libfreshet for run.py, which gives it the relays, the certificates, the ids in a lookup, the lookups and a way.
#include <freshet.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <vector>

static double CpuMicroseconds() {
  rusage used;
  getrusage(RUSAGE_SELF, &used);
  return (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1e6 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
}

int main(int, char** arguments) {
  const freshet_options options = {arguments[1], arguments[2], nullptr, nullptr};
  const size_t count = atoi(arguments[3]), lookups = atoi(arguments[4]), rows = 100000, dimension = 64;
  const bool starts = std::string(arguments[5]) == "start";
  freshet_error error;
  auto check = [&](freshet_status status) {
    if (status != FRESHET_OK) fprintf(stderr, "%s\n", error.message), exit(1);
  };
  freshet_reader reader;
  check(freshet_open(&options, 10000, &reader, &error));
  std::vector<uint64_t> ids(count), versions(count);
  std::vector<float> values(count * dimension);
  std::vector<uint8_t> found(count);
  const freshet_query query = {"items", FRESHET_FP32, dimension, ids.data(), count};
  const freshet_buffers buffers = {values.data(), 4 * values.size(), versions.data(), found.data(), nullptr, count};
  std::mt19937_64 random(std::random_device{}());
  std::vector<double> times;
  double cpu = 0;
  for (size_t i = 0; i < lookups + lookups / 10; i++) {
    if (i == lookups / 10) times.clear(), cpu = CpuMicroseconds();
    for (uint64_t& id : ids) id = random() % rows;
    const auto began = std::chrono::steady_clock::now();
    if (freshet_call call; starts) {
      check(freshet_start(reader, &query, 1, &buffers, 10000, &call, &error));
      check(freshet_wait(call, 20000, &error));
    } else {
      check(freshet_lookup(reader, &query, 1, &buffers, 10000, &error));
    }
    times.push_back(std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began).count());
    for (size_t at = 0; at < count; at++) {
      if (!found[at] || values[at * dimension] != ids[at]) return fprintf(stderr, "a row is wrong\n"), 1;
    }
  }
  cpu = CpuMicroseconds() - cpu;
  std::sort(times.begin(), times.end());
  printf("%.0f %.0f %.0f\n", times[lookups / 2], times[lookups * 99 / 100], cpu / lookups);
}
