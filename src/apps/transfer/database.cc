#include "transfer/database.h"

#include <sqlite3.h>

#include <cerrno>

#include "base/text.h"

namespace vantage::transfer {

Database::Cursor::Cursor(Database& database, std::string_view sql)
    : database_(database),
      lock_(*database.mutex_),
      statement_(database.PrepareStatement(sql), sqlite3_reset) {}

bool Database::Cursor::ReadRow() {
  if (database_.error_code_ != SQLITE_OK) {
    return false;
  }
  const int result_code = sqlite3_step(statement_.get());
  database_.RecordResult(result_code);
  return result_code == SQLITE_ROW;
}

int64_t Database::Cursor::GetInteger(int column_index) const {
  return sqlite3_column_int64(statement_.get(), column_index);
}

ByteView Database::Cursor::GetBlob(int column_index) const {
  return {static_cast<const uint8_t*>(sqlite3_column_blob(statement_.get(), column_index)),
          static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column_index))};
}

void Database::Cursor::BindParameter(int64_t value) {
  if (statement_) {
    database_.RecordResult(sqlite3_bind_int64(statement_.get(), ++parameter_count_, value));
  }
}

void Database::Cursor::BindParameter(ByteView value) {
  // A null pointer would bind NULL instead of an empty blob.
  const void* data = value.empty() ? static_cast<const void*>("") : value.data();
  if (statement_) {
    database_.RecordResult(sqlite3_bind_blob64(statement_.get(), ++parameter_count_, data,
                                               value.size(), SQLITE_TRANSIENT));
  }
}

Database::Database(std::string path, std::string setup_sql)
    : path_(std::move(path)),
      setup_sql_(std::move(setup_sql)),
      connection_(nullptr, sqlite3_close_v2) {}

Database Database::CreateTemporary(std::string_view schema_sql) {
  return {"", fmt::format("PRAGMA journal_mode = OFF; PRAGMA cache_size = -8000; BEGIN; {}",
                          schema_sql)};
}

Result<> Database::GetStatus() const {
  const std::lock_guard lock(*mutex_);
  if (error_code_ == SQLITE_OK) {
    return {};
  }
  return MakeError(lacks_descriptors_ ? ErrorCode::kOverloaded : ErrorCode::kIo,
                   "cannot use {}: {}",
                   path_.empty() ? "a temporary file in $TMPDIR or /var/tmp" : QuoteText(path_),
                   sqlite3_errstr(error_code_));
}

bool Database::IsCorrupt() const {
  return error_code_ == SQLITE_CORRUPT || error_code_ == SQLITE_NOTADB;
}

sqlite3_stmt* Database::PrepareStatement(std::string_view sql) {
  if (!connection_) {
    // The statistics would put a lock of the whole process around each allocation.
    [[maybe_unused]] static const int kConfigResult = sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
    sqlite3* connection = nullptr;
    RecordResult(sqlite3_open_v2(path_.c_str(), &connection,
                                 SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                                 nullptr));
    connection_.reset(connection);
    if (error_code_ == SQLITE_OK) {
      // A stalled disk must not delay the daemon's exit.
      sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
      RecordResult(sqlite3_exec(connection, setup_sql_.c_str(), nullptr, nullptr, nullptr));
    }
  }
  if (error_code_ != SQLITE_OK) {
    return nullptr;
  }
  auto& statement = statements_.try_emplace(sql, nullptr, sqlite3_finalize).first->second;
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    RecordResult(sqlite3_prepare_v2(connection_.get(), sql.data(), sql.size(), &prepared, nullptr));
    statement.reset(prepared);
  }
  return statement.get();
}

int Database::CountChangedRows() const {
  return error_code_ == SQLITE_OK ? sqlite3_changes(connection_.get()) : 0;
}

void Database::RecordResult(int result_code) {
  if (error_code_ == SQLITE_OK && result_code != SQLITE_ROW && result_code != SQLITE_DONE) {
    error_code_ = result_code;
    const int error_number = sqlite3_system_errno(connection_.get());
    lacks_descriptors_ = error_number == EMFILE || error_number == ENFILE;
  }
}

}  // namespace vantage::transfer
