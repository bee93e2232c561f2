//! Requests to the catalog and to the regional directories.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogRequest {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogResponse {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryRequest {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryResponse {}
