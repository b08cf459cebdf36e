import { createRoot } from "react-dom/client";
import "./style/base.css";

createRoot(document.getElementById("app") as HTMLElement).render(<p>lastin</p>);
