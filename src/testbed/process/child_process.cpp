#include "testbed/process/child_process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {
namespace {

std::atomic<pid_t> supervised_group_id{0};

void exit_with_parent(pid_t parent_id) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_id) {
    ::_exit(EXIT_FAILURE);
  }
}

std::vector<char*> to_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::transform(strings.begin(), strings.end(), pointers.begin(),
                 [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

std::vector<std::string> extend_environment(const std::vector<std::string>& overrides) {
  constexpr std::array<std::string_view, 3> kListPrefixes{"LD_PRELOAD=", "LD_LIBRARY_PATH=", "ASAN_OPTIONS="};
  std::vector<std::string> entries = overrides;
  for (char** pointer = environ; *pointer != nullptr; ++pointer) {
    const std::string_view entry = *pointer;
    const std::string_view prefix = entry.substr(0, entry.find('=') + 1);
    const auto match = std::ranges::find_if(entries, [&](const std::string& text) { return text.starts_with(prefix); });
    if (match == entries.end()) {
      entries.emplace_back(entry);
    } else if (entry != prefix && std::ranges::count(kListPrefixes, prefix) > 0) {
      match->append(":").append(entry.substr(prefix.size()));
    }
  }
  return entries;
}

struct ExecutionRequest {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int output_descriptor = -1;
  std::optional<int> inherited_descriptor;
  pid_t parent_id = ::getpid();
  int error_number = 0;
};

/// Runs in the child while it shares the parent's memory, so it makes only system calls.
[[gnu::no_sanitize_address]] int execute_program(void* argument) {
  auto& request = *static_cast<ExecutionRequest*>(argument);
  exit_with_parent(request.parent_id);
  ::dup2(request.output_descriptor, STDOUT_FILENO);
  ::dup2(request.output_descriptor, STDERR_FILENO);
  if (request.inherited_descriptor) {
    ::fcntl(*request.inherited_descriptor, F_SETFD, 0);
  }
  ::execve(request.arguments.front(), request.arguments.data(), request.environment.data());
  request.error_number = errno;
  return EXIT_FAILURE;
}

/// The members end with their leader, and then become children of the calling process.
void reap_supervised_group() {
  while (::waitpid(-supervised_group_id, nullptr, 0) > 0) {
  }
}

void terminate_group(int signal_number) {
  if (supervised_group_id != 0) {
    ::kill(-supervised_group_id, SIGKILL);
    reap_supervised_group();
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

ChildProcess ChildProcess::spawn_program(const ProgramInvocation& invocation) {
  const FileDescriptor output(
      check_system_call(::open(invocation.output_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                        "cannot open " + invocation.output_file.string()));
  const std::vector<std::string> environment = extend_environment(invocation.environment);
  ExecutionRequest request{to_pointers(invocation.arguments), to_pointers(environment), output.get(),
                           invocation.inherited_descriptor};
  // posix_spawn() cannot set the parent-death signal, and fork() copies the launcher's page tables for each node.
  alignas(16) std::array<char, 65536> stack;
  ChildProcess child(check_system_call(
      ::clone(execute_program, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &request), "clone"));
  if (request.error_number != 0) {
    throw std::system_error(request.error_number, std::generic_category(),
                            "cannot execute " + invocation.arguments.front());
  }
  return child;
}

ChildProcess ChildProcess::fork_function(const std::string& name, const std::function<int()>& body) {
  std::fflush(nullptr);
  const pid_t parent_id = ::getpid();
  if (const pid_t child_id = check_system_call(::fork(), "fork"); child_id != 0) {
    return ChildProcess(child_id);
  }
  exit_with_parent(parent_id);
  ::prctl(PR_SET_NAME, name.c_str());
  try {
    ::_exit(body());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", name.c_str(), error.what());
    ::_exit(EXIT_FAILURE);
  }
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept
    : id_(other.id_), wait_status_(std::exchange(other.wait_status_, 0)) {}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  std::swap(id_, other.id_);
  std::swap(wait_status_, other.wait_status_);
  return *this;
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int signal_number) const {
  if (!wait_status_) {
    ::kill(id_, signal_number);
  }
}

std::optional<int> ChildProcess::poll_exit() {
  if (int status = 0; !wait_status_ && ::waitpid(id_, &status, WNOHANG) == id_) {
    wait_status_ = status;
  }
  return wait_status_;
}

int ChildProcess::wait_for_exit() {
  int status = wait_status_.value_or(0);
  while (!wait_status_ && ::waitpid(id_, &status, 0) < 0 && errno == EINTR) {
  }
  wait_status_ = status;
  return status;
}

std::vector<std::string> make_preload_environment(const std::filesystem::path& library) {
  // LD_PRELOAD cannot hold a path with spaces, so the library's directory goes into LD_LIBRARY_PATH.
  return {"LD_PRELOAD=" + library.filename().string(), "LD_LIBRARY_PATH=" + library.parent_path().string(),
          "ASAN_OPTIONS=verify_asan_link_order=0"};
}

void replace_process(const std::vector<std::string>& arguments, const std::vector<std::string>& environment) {
  std::fflush(nullptr);
  const std::vector<std::string> entries = extend_environment(environment);
  ::execvpe(arguments.front().c_str(), to_pointers(arguments).data(), to_pointers(entries).data());
  throw std::system_error(errno, std::generic_category(), "cannot execute " + arguments.front());
}

std::string describe_wait_status(int wait_status) {
  return WIFSIGNALED(wait_status)
             ? fmt::format("ended by signal {} ({})", WTERMSIG(wait_status), ::strsignal(WTERMSIG(wait_status)))
             : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

ProcessGroupGuard::ProcessGroupGuard(ChildProcess& leader) : leader_(leader) {
  supervised_group_id = leader.get_id();
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(signal_number, terminate_group) == SIG_IGN && signal_number == SIGHUP) {
      std::signal(SIGHUP, SIG_IGN);  // Keeps the effect of nohup.
    }
  }
}

ProcessGroupGuard::~ProcessGroupGuard() {
  leader_.send_signal(SIGKILL);
  leader_.wait_for_exit();
  reap_supervised_group();
  supervised_group_id = 0;
}

}  // namespace wabp
