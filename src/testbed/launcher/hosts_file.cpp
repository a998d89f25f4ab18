#include "testbed/launcher/hosts_file.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string.hpp>
#include <boost/tokenizer.hpp>
#include <sstream>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"

namespace wabp {
namespace {

constexpr std::size_t kMaxHostCount = 10'000;

std::optional<HostRole> parse_role(const std::string& field) {
  return parse_enum<HostRole>(boost::to_lower_copy(field));
}

Host parse_host(const std::vector<std::string>& fields) {
  Host host{.name = fields.front()};
  if (!boost::all(host.name, boost::is_alnum() || boost::is_any_of("._-")) || host.name.starts_with('.')) {
    throw InputError(fmt::format("name \"{}\": expected letters, digits, '.', '_' or '-'", host.name));
  }
  const bool has_address = fields.size() > 1 && !parse_role(fields[1]);
  for (std::size_t index = has_address ? 2 : 1; index < fields.size(); ++index) {
    const std::optional<HostRole> role = parse_role(fields[index]);
    if (!role) {
      throw InputError(fmt::format(
          "role \"{}\": expected coordinator, distributor, collector, master, witness or substation", fields[index]));
    }
    host.roles.insert(*role);
  }
  const std::string& address = fields[has_address ? 1 : 0];
  const bool has_port = address.find(':') != std::string::npos;
  host.address = resolve_address(has_port ? address : fmt::format("{}:{}", address, kDefaultBasePort));
  if (host.address.port == 0) {
    throw InputError(fmt::format("address \"{}\": expected a port from 1 to 65535", address));
  }
  return host;
}

void check_new_host(const std::vector<Host>& hosts, const Host& host) {
  if (hosts.size() == kMaxHostCount) {
    throw InputError(fmt::format("more than {} hosts", kMaxHostCount));
  }
  for (const Host& earlier : hosts) {
    if (earlier.name == host.name) {
      throw InputError(fmt::format("name \"{}\" is repeated", host.name));
    }
    if (earlier.address == host.address) {
      throw InputError(fmt::format("address {} is also that of \"{}\"", to_string(host.address), earlier.name));
    }
    if (earlier.roles.contains(HostRole::coordinator) && host.roles.contains(HostRole::coordinator)) {
      throw InputError(fmt::format("role \"coordinator\" is already that of \"{}\"", earlier.name));
    }
  }
}

}  // namespace

std::vector<Host> read_hosts_file(const std::filesystem::path& file) {
  std::istringstream text(read_input_file(file));
  std::vector<Host> hosts;
  std::string line;
  for (std::size_t line_number = 1; std::getline(text, line); ++line_number) {
    line = line.substr(0, line.find('#'));
    check_utf8(line, file.string(), line_number);
    const boost::tokenizer tokens(line, boost::char_separator<char>(" \t\r,;\""));
    const std::vector<std::string> fields(tokens.begin(), tokens.end());
    if (fields.empty()) {
      continue;
    }
    try {
      Host host = parse_host(fields);
      check_new_host(hosts, host);
      hosts.push_back(std::move(host));
    } catch (const InputError& error) {
      throw_line_error(file.string(), line_number, error.what());
    }
  }
  if (hosts.empty()) {
    throw InputError(
        fmt::format("{}: no hosts; expected lines of the form NAME [ADDRESS[:PORT]] [ROLE...]", file.string()));
  }
  return hosts;
}

}  // namespace wabp
