#include "platform/storage/wal_index_guard.hpp"

#include <sqlite3.h>
#include <sys/mman.h>
#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>

namespace wabp {
namespace {

struct IndexMapping {
  std::atomic<char*> address = nullptr;
  std::atomic<std::size_t> size = 0;
  std::atomic<bool> is_replaced = false;
};

/// Each mapping indexes 16 MiB of a WAL. Further ones are not guarded.
std::array<IndexMapping, 256> index_mappings;
std::atomic<int> replaced_mapping_count = 0;
struct sigaction previous_bus_action;

void on_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const auto* fault_address = static_cast<const char*>(information->si_addr);
  for (IndexMapping& mapping : index_mappings) {
    char* address = mapping.address;
    if (information->si_code != BUS_ADRERR || address == nullptr || fault_address < address ||
        fault_address >= address + mapping.size) {
      continue;
    }
    replaced_mapping_count += mapping.is_replaced.exchange(true) ? 0 : 1;
    if (::mmap(address, mapping.size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) !=
        MAP_FAILED) {
      return;
    }
  }
  ::sigaction(signal_number, &previous_bus_action, nullptr);
  ::raise(signal_number);
}

void* map_index(void* hint, std::size_t size, int protection, int flags, int descriptor, off_t offset) {
  void* address = ::mmap(hint, size, protection, flags, descriptor, offset);
  for (IndexMapping& mapping : index_mappings) {
    if (char* unused = nullptr;
        address != MAP_FAILED && mapping.address.compare_exchange_strong(unused, static_cast<char*>(address))) {
      mapping.size = size;
      break;
    }
  }
  return address;
}

int unmap_index(void* address, std::size_t size) {
  for (IndexMapping& mapping : index_mappings) {
    if (mapping.address == address) {
      replaced_mapping_count -= mapping.is_replaced.exchange(false) ? 1 : 0;
      mapping.size = 0;
      mapping.address = nullptr;
    }
  }
  return ::munmap(address, size);
}

/// Makes SQLite's system call `name` fail while has_lost_wal_index() holds. `Id` gives each call its own function.
template <int Id, class Result, class... Arguments>
void guard_system_call(sqlite3_vfs* vfs, const char* name) {
  using Function = Result (*)(Arguments...);
  static const auto original = reinterpret_cast<Function>(vfs->xGetSystemCall(vfs, name));
  const Function guarded = [](Arguments... arguments) -> Result {
    if (has_lost_wal_index()) {
      errno = EIO;
      return -1;
    }
    return original(arguments...);
  };
  if (original != nullptr) {
    vfs->xSetSystemCall(vfs, name, reinterpret_cast<sqlite3_syscall_ptr>(guarded));
  }
}

void install_guard() {
  sqlite3_vfs* vfs = sqlite3_vfs_find("unix");
  vfs->xSetSystemCall(vfs, "mmap", reinterpret_cast<sqlite3_syscall_ptr>(map_index));
  vfs->xSetSystemCall(vfs, "munmap", reinterpret_cast<sqlite3_syscall_ptr>(unmap_index));
  // The build of SQLite decides which of the first three it uses.
  guard_system_call<0, ssize_t, int, const void*, std::size_t>(vfs, "write");
  guard_system_call<1, ssize_t, int, const void*, std::size_t, off_t>(vfs, "pwrite");
  guard_system_call<2, ssize_t, int, const void*, std::size_t, off64_t>(vfs, "pwrite64");
  guard_system_call<3, int, int, off_t>(vfs, "ftruncate");
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, &previous_bus_action);
}

}  // namespace

void guard_wal_indexes() {
  static std::once_flag installation;
  std::call_once(installation, install_guard);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGBUS);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

bool has_lost_wal_index() { return replaced_mapping_count > 0; }

}  // namespace wabp
