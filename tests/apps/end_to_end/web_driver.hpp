#pragma once

#include <httplib.h>
#include <netinet/in.h>
#include <boost/algorithm/string/split.hpp>
#include <nlohmann/json.hpp>
#include <regex>

#include "apps/end_to_end/program_test.hpp"
#include "platform/runtime/socket_option.hpp"
#include "support/browser.hpp"

namespace wabp {

/// Returns the first group of `pattern` once the file `name` contains it. Throws after the timeout of wait_until().
inline std::string wait_for_match(const TemporaryDirectory& directory, const std::string& name,
                                  const std::string& pattern) {
  std::string text;
  std::smatch match;
  if (!wait_until([&] { return std::regex_search(text = directory.read_file(name), match, std::regex(pattern)); })) {
    throw std::runtime_error(name + " does not match " + pattern + ": " + text);
  }
  return match[1];
}

/// Keeps a TCP port of IPv4 and IPv6 from every socket but a listener that names it and sets SO_REUSEADDR.
class TcpPortReservation {
 public:
  TcpPortReservation() {
    const int ipv6_descriptor = ::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const bool has_ipv6 = ipv6_descriptor >= 0;
    socket_ = FileDescriptor(has_ipv6 ? ipv6_descriptor : ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    // With the wildcard address, this also has the layout of a sockaddr_in.
    sockaddr_in6 address{.sin6_family = static_cast<sa_family_t>(has_ipv6 ? AF_INET6 : AF_INET)};
    socklen_t size = sizeof address;
    set_socket_option(socket_, SOL_SOCKET, SO_REUSEADDR, 1);
    check_system_call(::bind(socket_.get(), reinterpret_cast<sockaddr*>(&address), size), "bind");
    check_system_call(::getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
    port_ = ntohs(address.sin6_port);
  }

  std::uint16_t get_port() const { return port_; }

 private:
  FileDescriptor socket_;
  std::uint16_t port_ = 0;
};

/// Controls headless Chromium through ChromeDriver. Both run on the host's clock.
class WebDriver {
 public:
  static bool is_installed() {
    return is_browser_installed() && std::system("command -v chromedriver >/dev/null") == 0;
  }

  WebDriver() {
    const std::string port = wait_for_match(directory_, "driver.log", "successfully on port ([0-9]+)");
    client_.emplace("127.0.0.1", std::stoi(port));
    client_->set_read_timeout(2min);
    std::vector<std::string> arguments;
    boost::split(arguments, get_browser_options(), [](char character) { return character == ' '; });
    arguments.push_back("--user-data-dir=" + (directory_.get_path() / "profile").string());
    const nlohmann::json capabilities = {{"alwaysMatch", {{"goog:chromeOptions", {{"args", arguments}}}}}};
    session_path_ += "/" + post_command("", {{"capabilities", capabilities}})["sessionId"].get<std::string>();
  }
  WebDriver(const WebDriver&) = delete;
  ~WebDriver() { client_->Delete(session_path_); }

  void open_page(const std::string& url) { post_command("/url", {{"url", url}}); }

  /// `script` is the body of a function. Returns its result.
  nlohmann::json run_script(const std::string& script) {
    return post_command("/execute/sync", {{"script", script}, {"args", nlohmann::json::array()}});
  }

  /// Moves the mouse to the center of the first element that matches `selector`.
  void move_pointer(const std::string& selector) {
    const nlohmann::json element = run_script(fmt::format(
        "const element = document.querySelector('{}'); element.scrollIntoView({{block: 'center'}}); return element",
        selector));
    const nlohmann::json move = {{"type", "pointerMove"}, {"origin", element}, {"x", 0}, {"y", 0}};
    post_command("/actions", {{"actions", {{{"type", "pointer"}, {"id", "mouse"}, {"actions", {move}}}}}});
  }

  void wait_for_text(const std::string& selector, const testing::Matcher<std::string>& matcher) {
    std::string text;
    const std::string script = fmt::format(
        "return [...document.querySelectorAll('{}')].map((element) => element.innerText ?? element.textContent)"
        ".join('|').replace(/\\s+/g, ' ')",
        selector);
    wait_until([&] { return matcher.Matches(text = run_script(script)); }, 100ms);
    EXPECT_THAT(text, matcher) << selector;
  }

 private:
  nlohmann::json post_command(const std::string& path, const nlohmann::json& parameters) {
    const httplib::Result result = client_->Post(session_path_ + path, parameters.dump(), "application/json");
    if (!result || result->status != 200) {
      throw std::runtime_error(fmt::format("ChromeDriver failed at {}: {}", session_path_ + path,
                                           result ? result->body : httplib::to_string(result.error())));
    }
    return nlohmann::json::parse(result->body)["value"];
  }

  TemporaryDirectory directory_;
  /// With port 0, ChromeDriver takes a free IPv6 port, and exits if that port is in use for IPv4.
  TcpPortReservation port_;
  ChildProcess driver_ = ChildProcess::spawn_program(
      {.arguments = {"/usr/bin/env", "--unset=LD_PRELOAD", "chromedriver", fmt::format("--port={}", port_.get_port())},
       .output_file = directory_.get_path() / "driver.log"});
  std::optional<httplib::Client> client_;
  std::string session_path_ = "/session";
};

}  // namespace wabp
