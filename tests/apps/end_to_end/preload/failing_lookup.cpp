// A library for LD_PRELOAD. The name ADDRESS.invalid resolves to ADDRESS only at its first lookup, and
// ADDRESS.late.invalid only at its later lookups.

#include <dlfcn.h>
#include <netdb.h>
#include <mutex>
#include <set>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                                                          addrinfo** results) {
  static std::mutex mutex;
  static std::set<std::string> resolved_names;
  std::string address;
  if (host != nullptr && std::string_view(host).ends_with(".invalid")) {
    const std::scoped_lock lock(mutex);
    if (resolved_names.insert(host).second == std::string_view(host).ends_with(".late.invalid")) {
      return EAI_AGAIN;
    }
    address.assign(host, std::string_view(host).find_last_of("0123456789") + 1);
    host = address.c_str();
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, results);
}
