#include "testbed/launcher/hosts_file.hpp"

#include <gmock/gmock.h>

#include "common/core/errors.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<Host> parse_hosts(const std::string& text) {
  const TemporaryDirectory directory;
  return read_hosts_file(directory.write_file("hosts", text));
}

TEST(HostsFile, ReadsEveryFormOfLine) {
  const std::vector<Host> hosts = parse_hosts(
      "\xEF\xBB\xBF# A title\r\n\r\n127.0.0.2\r\nfirst\t127.0.0.3:9000 Master,witness # a comment\r\n"
      "\"second\";\"127.0.0.4\";;\r\n127.0.0.5 coordinator");
  ASSERT_EQ(hosts.size(), 4);
  EXPECT_EQ(to_string(hosts[0].address), "127.0.0.2:7400");
  EXPECT_EQ(hosts[1].name, "first");
  EXPECT_EQ(to_string(hosts[1].address), "127.0.0.3:9000");
  EXPECT_THAT(hosts[1].roles, ElementsAre(HostRole::master, HostRole::witness));
  EXPECT_EQ(to_string(hosts[2].address), "127.0.0.4:7400");
  EXPECT_THAT(hosts[3].roles, ElementsAre(HostRole::coordinator));
}

TEST(HostsFile, NamesTheLineAndValueOfAnError) {
  const std::map<std::string, std::string> expected_messages{
      {"a 127.0.0.2\nb 127.0.0.3 mastr", "hosts:2: role \"mastr\""},
      {"a 127.0.0.2\n\na 127.0.0.3", "hosts:3: name \"a\" is repeated"},
      {"a 127.0.0.2\nb 127.0.0.2", "hosts:2: address 127.0.0.2:7400"},
      {"a 127.0.0.2 coordinator\nb 127.0.0.3 coordinator", "hosts:2: role \"coordinator\""},
      {"../a 127.0.0.2", "hosts:1: name \"../a\""},
      {"a 127.0.0.2:70000", "hosts:1: address \"127.0.0.2:70000\""},
      {"# only a comment", "no hosts"}};
  for (const auto& entry : expected_messages) {
    EXPECT_THAT([&] { parse_hosts(entry.first); }, ThrowsMessage<InputError>(HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace wabp
