#include <gmock/gmock.h>

#include "platform/adapters/equipment.hpp"
#include "platform/config/config_file.hpp"
#include "platform/config/toml_traits.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

constexpr const char* kMasterExample = WABP_SOURCE_DIRECTORY "/examples/configuration/master.toml";
constexpr const char* kSubstationExample = WABP_SOURCE_DIRECTORY "/examples/configuration/substation.toml";

/// Adds the key of each value that a `T` can hold, at any depth, to `keys`. It omits those of tables.
template <class T>
void collect_value_keys(const std::string& key, std::set<std::string>& keys) {
  if constexpr (TomlOptional<T> || TomlArray<T>) {
    collect_value_keys<typename T::value_type>(key, keys);
  } else if constexpr (TomlStruct<T>) {
    const T table{};
    for_each_toml_member(table, [&]<class Member>(const std::string& member_key, const Member&) {
      collect_value_keys<Member>(member_key, keys);
    });
  } else {
    keys.insert(key);
  }
}

TEST(ExampleConfig, IsValid) {
  EXPECT_NO_THROW(read_master_config(kMasterExample));
  EXPECT_NO_THROW(validate_equipment(read_substation_config(kSubstationExample)));
}

TEST(ExampleConfig, MentionsEveryKey) {
  std::set<std::string> keys;
  collect_value_keys<MasterDaemonConfig>("", keys);
  collect_value_keys<SubstationDaemonConfig>("", keys);
  ASSERT_TRUE(keys.contains("second_conf_rev"));
  const TemporaryDirectory directory;
  const std::string text = directory.read_file(kMasterExample) + directory.read_file(kSubstationExample);
  for (const std::string& key : keys) {
    EXPECT_TRUE(testing::Value(text, testing::ContainsRegex("\\b" + key + "\\b")))
        << "examples/configuration lacks the key " << key;
  }
}

}  // namespace
}  // namespace wabp
