#pragma once

#include <gmock/gmock.h>
#include <thread>

#include "platform/storage/log_directory.hpp"
#include "platform/storage/sqlite_log_store.hpp"
#include "platform/storage/threaded_log_service.hpp"
#include "protocol/replication/log_fixtures.hpp"
#include "protocol/replication/message_network.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {

namespace fs = std::filesystem;

class ThreadedLog : public testing::Test {
 protected:
  fs::path get_directory(NodeId node) const {
    return root.get_path() / ("data ?#%" + std::to_string(to_underlying(node)));
  }
  std::unique_ptr<LogService>& get_service(NodeId node) { return services.at(to_underlying(node)); }
  LogStatus get_status(NodeId node) { return get_service(node)->get_status(); }
  void start_master(NodeId node) { get_service(node) = open_log_service(make_log_master(node), get_directory(node)); }

  void append_decisions(int count) {
    for (int index = 0; index < count; ++index) {
      entries.emplace_back(make_decision_entry(kPrimary, static_cast<int>(entries.size())));
      get_service(kPrimary)->append_entry(entries.back());
    }
  }

  bool run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (!condition() && std::chrono::steady_clock::now() < deadline) {
      network.run_step(services, std::chrono::system_clock::now());
      std::this_thread::sleep_for(1ms);
    }
    return condition();
  }

  bool run_until_synced() {
    return run_until([&] { return get_status(kPrimary).synced_count == get_status(kPrimary).appended_count; });
  }

  std::map<fs::path, std::string> read_files(const fs::path& directory) const {
    std::map<fs::path, std::string> files;
    for (const auto& file : fs::directory_iterator(directory)) {
      files[file.path()] = root.read_file(file.path());
    }
    return files;
  }

  TemporaryDirectory root;
  MessageNetwork network{1};
  std::array<std::unique_ptr<LogService>, 3> services;
  std::vector<LogEntry> entries;
};

}  // namespace wabp
