// A ranker for this PyTorch model. Each line of input has a user and then some items, and gets a release and a score.
// On SIGTERM it answers the requests that have come, and then ends.
//
//     users = nn.Embedding(1000, 8)                   # in a table of fp32
//     items = nn.EmbeddingBag(1000, 8, mode="sum")    # in a table of fp16
//     tower = nn.Sequential(nn.Linear(16, 4), nn.ReLU(), nn.Linear(4, 1))
//
//     c++ -std=c++17 -pthread ranker.cc $(pkg-config --cflags --libs freshet) -o ranker
//     ./ranker RELAYS [CERTIFICATES]

#include <freshet.h>
#include <poll.h>
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <future>
#include <iomanip>
#include <iostream>
#include <iterator>
#include <memory>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

constexpr uint32_t kTimeoutMs = 5000;
constexpr int64_t kRows = 1000, kDimension = 8, kInputs = 2 * kDimension, kHidden = 4;

const int64_t kFirstWeight[] = {kHidden, kInputs}, kFirstBias[] = {kHidden};
const int64_t kLastWeight[] = {1, kHidden}, kLastBias[] = {1};
const freshet_tensor kTensors[] = {{"0.weight", kFirstWeight, 2, nullptr, nullptr, 0},
                                   {"0.bias", kFirstBias, 1, nullptr, nullptr, 0},
                                   {"2.weight", kLastWeight, 2, nullptr, nullptr, 0},
                                   {"2.bias", kLastBias, 1, nullptr, nullptr, 0}};
const freshet_tower kTower = {"tower", kTensors, std::size(kTensors)};
const freshet_embedding kEmbeddings[] = {{"users", FRESHET_FP32, kDimension, R"({"num_embeddings": 1000})"},
                                         {"items", FRESHET_FP16, kDimension, R"({"num_embeddings": 1000, "mode": "sum"})"}};
const freshet_model kModel = {&kTower, 1, kEmbeddings, std::size(kEmbeddings)};

// Calls a function of the library, and throws its error.
template <typename Function, typename... Arguments>
void Call(Function function, Arguments... arguments) {
  freshet_error error;
  freshet_status status = function(arguments..., &error);
  if (status == FRESHET_STAYED) std::cerr << error.message << std::endl;
  if (status < 0) throw std::runtime_error(error.message);
}

struct Reader {
  Reader() = default;
  Reader(const Reader&) = delete;
  ~Reader() { freshet_close(handle, nullptr); }
  freshet_reader handle = 0;
};

// One refresh of the model. A request holds one from its first lookup to its score, so it never mixes two releases.
class Model {
 public:
  explicit Model(const Reader& region) {
    Call(freshet_load, region.handle, &kModel, kTimeoutMs, &reader_.handle);
    ReadTower();
  }

  explicit Model(const std::shared_ptr<const Model>& last) {
    Call(freshet_refresh, last->reader_.handle, kTimeoutMs, &reader_.handle);
    ReadTower();
  }

  const char* release() const { return tower_.release; }

  float Score(uint64_t user, const std::vector<uint64_t>& items) const {
    const freshet_query queries[] = {{"users", FRESHET_FP32, kDimension, &user, 1},
                                     {"items", FRESHET_FP16, kDimension, items.data(), items.size()}};
    const size_t rows = 1 + items.size(), user_bytes = 4 * kDimension, item_bytes = items.size() * 2 * kDimension;
    std::vector<uint8_t> values(user_bytes + item_bytes), found(rows);
    std::vector<uint64_t> versions(rows);
    const freshet_buffers buffers = {values.data(), values.size(), versions.data(), found.data(), nullptr, rows};
    Call(freshet_lookup, reader_.handle, queries, std::size(queries), &buffers, kTimeoutMs);

    std::array<float, kInputs> input{};
    std::vector<float> bag(items.size() * kDimension);
    Call(freshet_decode, FRESHET_FP32, kDimension, values.data(), user_bytes, input.data(), kDimension);
    Call(freshet_decode, FRESHET_FP16, kDimension, values.data() + user_bytes, item_bytes, bag.data(), bag.size());
    for (size_t i = 0; i < bag.size(); i++) input[kDimension + i % kDimension] += bag[i];

    float score = last_bias_[0];
    for (int unit = 0; unit < kHidden; unit++) {
      float sum = first_bias_[unit];
      for (int i = 0; i < kInputs; i++) sum += first_weight_[unit * kInputs + i] * input[i];
      score += last_weight_[unit] * std::max(sum, 0.0f);
    }
    return score;
  }

 private:
  void ReadTower() {
    Call(freshet_describe, reader_.handle, "tower", &tower_);
    Call(freshet_read_tensor, reader_.handle, "tower", "0.weight", first_weight_.data(), first_weight_.size());
    Call(freshet_read_tensor, reader_.handle, "tower", "0.bias", first_bias_.data(), first_bias_.size());
    Call(freshet_read_tensor, reader_.handle, "tower", "2.weight", last_weight_.data(), last_weight_.size());
    Call(freshet_read_tensor, reader_.handle, "tower", "2.bias", last_bias_.data(), last_bias_.size());
  }

  Reader reader_;
  freshet_table tower_;
  std::array<float, kHidden * kInputs> first_weight_;
  std::array<float, kHidden> first_bias_, last_weight_;
  std::array<float, 1> last_bias_;
};

// If refreshes keep failing, the old model's lookups fail once its tower may have passed the staleness bound.
void KeepFresh(std::shared_ptr<const Model>* serving, std::future<void> stop) {
  while (stop.wait_for(std::chrono::seconds(1)) == std::future_status::timeout) {
    try {
      std::atomic_store(serving, std::make_shared<const Model>(std::atomic_load(serving)));
    } catch (const std::runtime_error& error) {
      std::cerr << "the tower was not refreshed: " << error.what() << std::endl;
    }
  }
}

std::string Answer(const Model& model, const std::string& request) {
  std::istringstream words(request);
  std::vector<uint64_t> ids;
  for (uint64_t id; words >> id;) ids.push_back(id % kRows);
  if (ids.empty()) return "error give a user, and then some items";
  try {
    std::ostringstream answer;
    answer << model.release() << ' ' << std::setprecision(9) << model.Score(ids[0], {ids.begin() + 1, ids.end()});
    return answer.str();
  } catch (const std::runtime_error& error) {
    std::string reason = error.what();
    std::replace(reason.begin(), reason.end(), '\n', ' ');
    return "error " + reason;
  }
}

// SIGTERM is blocked, so it stays pending.
bool IsToldToStop() {
  sigset_t pending;
  return sigpending(&pending) == 0 && sigismember(&pending, SIGTERM);
}

// Gives each line of input to serve, until the input ends, or SIGTERM has come and no more is waiting.
template <typename Serve>
void ForEachRequest(Serve serve) {
  std::string unread;
  for (std::array<char, 4096> buffer;;) {
    const bool stopping = IsToldToStop();
    pollfd input = {STDIN_FILENO, POLLIN, 0};
    if (poll(&input, 1, stopping ? 0 : 100) <= 0) {
      if (stopping) return;
      continue;
    }
    const ssize_t count = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (count <= 0) break;
    unread.append(buffer.data(), count);
    for (size_t end; (end = unread.find('\n')) != std::string::npos; unread.erase(0, end + 1)) serve(unread.substr(0, end));
  }
  if (!unread.empty()) serve(unread);
}

}  // namespace

int main(int count, char** arguments) try {
  if (count < 2 || count > 3) throw std::runtime_error("usage: ranker RELAYS [CERTIFICATES]");
  sigset_t stop_signal;
  sigemptyset(&stop_signal);
  sigaddset(&stop_signal, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signal, nullptr);

  const freshet_options options = {arguments[1], arguments[2], nullptr, nullptr};
  Reader region;
  Call(freshet_open, &options, kTimeoutMs, &region.handle);
  auto serving = std::make_shared<const Model>(region);

  std::promise<void> stop;
  auto refresher = std::async(std::launch::async, KeepFresh, &serving, stop.get_future());
  ForEachRequest([&](const std::string& request) { std::cout << Answer(*std::atomic_load(&serving), request) << std::endl; });
  stop.set_value();
} catch (const std::runtime_error& error) {
  std::cerr << error.what() << std::endl;
  return 1;
}
