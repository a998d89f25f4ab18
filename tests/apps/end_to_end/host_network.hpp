#pragma once

#include <fmt/core.h>
#include <sched.h>
#include <deque>
#include <fstream>

#include "testbed/process/child_process.hpp"
#include "testbed/process_bus/virtual_links.hpp"

namespace wabp {

/// Hosts in network namespaces, joined by the calling thread's namespace as their router. That must be a new one; see
/// enter_network_namespace().
class HostNetwork {
 public:
  /// Commands and their output go to `directory`.
  HostNetwork(std::size_t host_count, std::filesystem::path directory) : directory_(std::move(directory)) {
    std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1;
    std::string commands;
    for (std::size_t index = 0; index < host_count; ++index) {
      check_system_call(::unshare(CLONE_NEWNET), "unshare");
      commands += fmt::format(
          "link add host{0} type veth peer name eth0 netns {1}\naddress add 10.9.{0}.1/24 dev host{0}\n"
          "link set host{0} up\n",
          index, hosts_.emplace_back().get_path().string());
    }
    router_.enter_namespace();
    run_ip_commands(commands);
    for (std::size_t index = 0; index < host_count; ++index) {
      hosts_[index].enter_namespace();
      run_ip_commands(
          fmt::format("link set lo up\naddress add {}/24 dev eth0\nlink set eth0 up\nroute add default via 10.9.{}.1\n",
                      get_address(index), index));
    }
    router_.enter_namespace();
  }

  static std::string get_address(std::size_t host_index) { return fmt::format("10.9.{}.2", host_index); }

  ChildProcess start_on_host(std::size_t host_index, const std::function<ChildProcess()>& start_process) const {
    hosts_.at(host_index).enter_namespace();
    ChildProcess process = start_process();
    router_.enter_namespace();
    return process;
  }

  /// The router silently drops what the host sends and, unless `is_one_way`, what it would receive.
  void set_partitioned(std::size_t host_index, bool is_partitioned, bool is_one_way = false) const {
    const char* verb = is_partitioned ? "add" : "delete";
    run_ip_commands(fmt::format("rule {} iif host{} blackhole\n", verb, host_index) +
                    (is_one_way ? "" : fmt::format("rule {} to {} blackhole\n", verb, get_address(host_index))));
  }

 private:
  void run_ip_commands(const std::string& commands) const {
    const std::filesystem::path command_file = directory_ / "ip-commands.txt";
    std::ofstream(command_file) << commands;
    const ProgramInvocation invocation{.arguments = {"/usr/bin/env", "ip", "-batch", command_file},
                                       .output_file = directory_ / "output.log"};
    if (const int wait_status = ChildProcess::spawn_program(invocation).wait_for_exit(); wait_status != 0) {
      throw std::runtime_error(
          fmt::format("ip {} for these commands:\n{}", describe_wait_status(wait_status), commands));
    }
  }

  std::filesystem::path directory_;
  NetworkNamespace router_;
  std::deque<NetworkNamespace> hosts_;
};

}  // namespace wabp
